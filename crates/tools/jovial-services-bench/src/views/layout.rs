//! The tables and views of a run.
//!
//! Each tenant has `TABLES_PER_TENANT` tables and `VIEWS_PER_TENANT` views, and uses one cluster.
//! Its last view is the union of one of its tables and a view of the next tenant's cluster.

use anyhow::Result;
use jovial_client::{Collection, CollectionSpec, Lease};
use jovial_services::{OperatorWorkload, ViewSpec, create_views};

use super::Options;

pub const TABLES_PER_TENANT: usize = 4;

/// The operator and the input tables of each view of a tenant.
const TENANT_VIEWS: [(&str, &[usize]); 5] =
    [("count", &[0]), ("sum", &[1]), ("union", &[1, 2]), ("join", &[2, 3]), ("union", &[3])];

const VIEWS_PER_TENANT: usize = TENANT_VIEWS.len();

pub struct View {
    pub output: Collection,
    pub cluster: usize,
    pub operator: &'static str,
    pub inputs: Vec<Collection>,
}

pub struct Table {
    pub collection: Collection,
    pub cluster: usize,
    /// Indexes of the views that depend on the table, directly or through another view.
    pub dependents: Vec<usize>,
}

pub struct Layout {
    pub tables: Vec<Table>,
    pub views: Vec<View>,
}

pub fn format_cluster_name(index: usize) -> String {
    format!("c{}", index + 1)
}

impl Layout {
    pub async fn create(lease: &Lease, options: &Options) -> Result<Self> {
        let tenant_count = options.views.div_ceil(VIEWS_PER_TENANT);
        let specs = (0..tenant_count * TABLES_PER_TENANT).map(|index| {
            CollectionSpec::table(format!("tenant{}/table{index}", index / TABLES_PER_TENANT))
        });
        let collections = lease.client().create_collections(&specs.collect::<Vec<_>>()).await?;
        let tables = collections.into_iter().enumerate().map(|(index, collection)| {
            let cluster = index / TABLES_PER_TENANT % options.clusters;
            Table { collection, cluster, dependents: Vec::new() }
        });
        let mut layout = Self { tables: tables.collect(), views: Vec::new() };
        for shape_index in 0..VIEWS_PER_TENANT {
            layout.create_views(lease, shape_index, tenant_count).await?;
        }
        Ok(layout)
    }

    /// Creates the view `TENANT_VIEWS[shape_index]` of every tenant.
    async fn create_views(
        &mut self,
        lease: &Lease,
        shape_index: usize,
        tenant_count: usize,
    ) -> Result<()> {
        let (operator, table_offsets) = TENANT_VIEWS[shape_index];
        let mut specs = Vec::new();
        for tenant in 0..tenant_count {
            let view_index = self.views.len() + tenant;
            let mut inputs = Vec::new();
            for offset in table_offsets {
                let table = &mut self.tables[tenant * TABLES_PER_TENANT + offset];
                table.dependents.push(view_index);
                inputs.push(table.collection.name().to_owned());
            }
            if shape_index == VIEWS_PER_TENANT - 1 {
                let next_tenant = (tenant + 1) % tenant_count;
                self.tables[next_tenant * TABLES_PER_TENANT].dependents.push(view_index);
                inputs.push(self.views[next_tenant].output.name().to_owned());
            }
            specs.push(ViewSpec {
                name: format!("tenant{tenant}/view{view_index}"),
                cluster: format_cluster_name(self.tables[tenant * TABLES_PER_TENANT].cluster),
                plan: operator.into(),
                inputs,
            });
        }
        create_views(lease, &OperatorWorkload, &specs).await?;
        for (tenant, spec) in specs.iter().enumerate() {
            self.views.push(View {
                output: lease.client().resolve_collection(&spec.name).await?,
                cluster: self.tables[tenant * TABLES_PER_TENANT].cluster,
                operator,
                inputs: lease.client().resolve_collections(&spec.inputs).await?,
            });
        }
        Ok(())
    }

    pub fn get_table_names(&self) -> Vec<String> {
        self.tables.iter().map(|table| table.collection.name().to_owned()).collect()
    }
}
