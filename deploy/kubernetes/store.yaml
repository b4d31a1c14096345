# Three store nodes. Needs the secret jovial-store-tls. Apply init.yaml once afterwards.
apiVersion: v1
kind: Service
metadata:
  name: jovial-store
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: jovial-store}
  ports:
    - {name: store, port: 7400}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: jovial
data:
  JOVIAL_STORE: jovial-store-0.jovial-store:7400,jovial-store-1.jovial-store:7400,jovial-store-2.jovial-store:7400
  JOVIAL_TLS_DIR: /etc/jovial/tls
  JOVIAL_LOG_FORMAT: json
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: jovial-store
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: jovial-store}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: jovial-store
spec:
  serviceName: jovial-store
  replicas: 3
  podManagementPolicy: Parallel
  # A new image replaces one pod at a time. See docs/upgrading.md.
  updateStrategy: {type: RollingUpdate}
  minReadySeconds: 15
  selector:
    matchLabels: {app: jovial-store}
  template:
    metadata:
      labels: {app: jovial-store}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 120
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: jovial-store}
      containers:
        - name: store
          image: jovial:0.7.0
          args:
            - store
            - --listen=0.0.0.0:7400
            - --http=0.0.0.0:7480
            # Clients dial this name, so it must resolve in every namespace.
            - --advertise=$(POD_NAME).jovial-store.$(POD_NAMESPACE).svc:7400
            - --join=$(JOVIAL_STORE)
            - --data-dir=/var/lib/jovial/node
            - --marker-dir=/run/jovial
            - --memory-limit=3GiB
          envFrom:
            - configMapRef: {name: jovial}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
          ports:
            - {name: store, containerPort: 7400}
            - {name: http, containerPort: 7480}
          lifecycle:
            # Waits, within the grace period, until every group keeps its quorum without this node.
            preStop:
              exec:
                command:
                  - sh
                  - -c
                  - jovial node safe-to-stop --wait --timeout=110s "$POD_NAME.jovial-store.$POD_NAMESPACE.svc:7400"
          readinessProbe:
            exec:
              command: [jovial, ready, "127.0.0.1:7400", --timeout=3s]
            periodSeconds: 5
            timeoutSeconds: 5
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/jovial}
            - {name: marker, mountPath: /run/jovial}
            - {name: tls, mountPath: /etc/jovial/tls, readOnly: true}
      volumes:
        # The sync marker. It survives a restart of the container. A new pod starts without it,
        # so it catches up from its peers before it votes.
        - name: marker
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: tls
          secret: {secretName: jovial-store-tls, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
