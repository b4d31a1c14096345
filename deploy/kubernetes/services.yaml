# Sessions, and the compute cluster c1 with a standby controller. Needs the secrets
# jovial-session-tls, jovial-controller-c1-tls and jovial-worker-tls.
apiVersion: v1
kind: Service
metadata:
  name: jovial-session
spec:
  selector: {app: jovial-session}
  # A hold or a reservation is valid only on the session that granted it.
  sessionAffinity: ClientIP
  ports:
    - {name: api, port: 7500}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: jovial-session
spec:
  replicas: 2
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  minReadySeconds: 5
  selector:
    matchLabels: {app: jovial-session}
  template:
    metadata:
      labels: {app: jovial-session}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: session
          image: jovial:0.7.0
          args: [session, "--listen=0.0.0.0:7500", "--http=0.0.0.0:7481"]
          envFrom:
            - configMapRef: {name: jovial}
          ports:
            - {name: http, containerPort: 7481}
          lifecycle:
            # New connections arrive until every machine has removed the pod from the Service.
            preStop:
              exec:
                command: [sleep, "5"]
          readinessProbe:
            exec:
              command: [jovial, ready, --service, "127.0.0.1:7481", --timeout=3s]
            periodSeconds: 5
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/jovial/tls, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: jovial-session-tls, defaultMode: 0440}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: jovial-controller-c1
spec:
  replicas: 2
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  minReadySeconds: 5
  selector:
    matchLabels: {app: jovial-controller-c1}
  template:
    metadata:
      labels: {app: jovial-controller-c1}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: controller-c1
          image: jovial:0.7.0
          args: [controller, --cluster=c1, "--http=0.0.0.0:7481"]
          envFrom:
            - configMapRef: {name: jovial}
          ports:
            - {name: http, containerPort: 7481}
          readinessProbe:
            exec:
              command: [jovial, ready, --service, "127.0.0.1:7481", --timeout=3s]
            periodSeconds: 5
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/jovial/tls, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: jovial-controller-c1-tls, defaultMode: 0440}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: jovial-worker-c1
spec:
  replicas: 3
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  minReadySeconds: 5
  selector:
    matchLabels: {app: jovial-worker-c1}
  template:
    metadata:
      labels: {app: jovial-worker-c1}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: worker-c1
          image: jovial:0.7.0
          args: [worker, --cluster=c1, "--http=0.0.0.0:7481"]
          envFrom:
            - configMapRef: {name: jovial}
          ports:
            - {name: http, containerPort: 7481}
          readinessProbe:
            exec:
              command: [jovial, ready, --service, "127.0.0.1:7481", --timeout=3s]
            periodSeconds: 5
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/jovial/tls, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: jovial-worker-tls, defaultMode: 0440}
