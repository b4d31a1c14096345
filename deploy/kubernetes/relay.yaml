# A relay on each machine. Needs the secret jovial-relay-tls. To use it, add
# `JOVIAL_RELAY: jovial-relay:7399` to the ConfigMap jovial.
apiVersion: v1
kind: Service
metadata:
  name: jovial-relay
spec:
  selector: {app: jovial-relay}
  # A pod reaches the relay of its own machine.
  internalTrafficPolicy: Local
  ports:
    - {name: relay, port: 7399}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: jovial-relay
spec:
  minReadySeconds: 5
  selector:
    matchLabels: {app: jovial-relay}
  template:
    metadata:
      labels: {app: jovial-relay}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: relay
          image: jovial:0.7.0
          args: [relay, "--listen=0.0.0.0:7399", "--http=0.0.0.0:7481"]
          envFrom:
            - configMapRef: {name: jovial}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/jovial/tls, readOnly: true}
          ports:
            - {name: http, containerPort: 7481}
          readinessProbe:
            exec:
              command: [jovial, ready, --service, "127.0.0.1:7481", --timeout=3s]
            periodSeconds: 5
            timeoutSeconds: 5
      volumes:
        - name: tls
          secret: {secretName: jovial-relay-tls, defaultMode: 0440}
