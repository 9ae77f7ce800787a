apiVersion: apps/v1
kind: Deployment
metadata:
  name: crashpoint-coordinator
spec:
  replicas: 2
  selector:
    matchLabels: {app: crashpoint-coordinator}
  template:
    metadata:
      labels: {app: crashpoint-coordinator}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: crashpoint-coordinator}
      containers:
        - name: coordinator
          image: crashpoint
          args: [coordinator, --data, /etc/crashpoint, --host, 0.0.0.0]
          ports:
            - {name: https, containerPort: 7420}
          # /health fails while the database is down, which a restart would not repair.
          readinessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          # The port opens after the ledger's migration, which a restart would begin again. Allow a day.
          startupProbe:
            tcpSocket: {port: https}
            periodSeconds: 2
            failureThreshold: 43200
          livenessProbe:
            tcpSocket: {port: https}
          resources:
            requests: {cpu: 2, memory: 8Gi}
            limits: {cpu: 4, memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: secret, mountPath: /etc/crashpoint, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: secret
          secret: {secretName: crashpoint-coordinator, defaultMode: 0440}
        - {name: temporary, emptyDir: {sizeLimit: 1Gi}}
---
apiVersion: v1
kind: Service
metadata:
  name: crashpoint-coordinator
spec:
  selector: {app: crashpoint-coordinator}
  ports:
    - {name: https, port: 7420, targetPort: https}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: crashpoint-coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: crashpoint-coordinator}
