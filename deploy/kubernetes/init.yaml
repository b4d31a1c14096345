# Creates the cluster. Apply it once, by hand, and keep it out of automatic deployments: if every
# volume were lost, it would silently create a new, empty cluster. Needs the secret jovial-operator-tls.
apiVersion: batch/v1
kind: Job
metadata:
  name: jovial-init
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: init
          image: jovial:0.7.0
          args: [init, --timeout=5m]
          envFrom:
            - configMapRef: {name: jovial}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/jovial/tls, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: jovial-operator-tls, defaultMode: 0440}
