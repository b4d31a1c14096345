# Nearly full disks refuse the drop of a view

- **Found by:** a tester of recorded histories
- **Symptom:** `view drop` failed with `overloaded` for as long as the disks were nearly full, and the view kept holding its inputs. Release 0.4.0 was not affected.
- **Cause:** A drop first replaces the definition in `system/views` with a marked one, and leaders refused every row.
- **Fix:** A write to one `system` table may use the reserve if its diffs sum to at most 0. A new definition is still refused, so a tenant
  can cause only one drop for each existing view.
- **Test:** `drop_views_and_refuse_new_ones_while_all_disks_are_full`
- **Cost:** Three rows of the reserve for each drop.
