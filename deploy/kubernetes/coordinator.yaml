apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: crashpoint-coordinator
spec:
  replicas: 3
  serviceName: crashpoint-replicas
  # No pod is ready before all three run.
  podManagementPolicy: Parallel
  # Two builds do not serve together; see docs/kubernetes.md.
  updateStrategy: {type: OnDelete}
  volumeClaimTemplates:
    - metadata: {name: state}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 100Gi}}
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
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: crashpoint-coordinator}
      initContainers:
        # Installs a directory of `crashpoint fleet init`, and keeps the one that it replaces.
        - name: install-replica
          image: crashpoint
          command: [bash, -ec]
          args:
            - |
              cd /state
              [[ -e incoming/complete ]] || exit 0
              [[ ! -e replica ]] || mv replica "replaced-$(date +%s)"
              sync -f incoming
              mv incoming replica
              sync .
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: state, mountPath: /state}
      containers:
        - name: coordinator
          image: crashpoint
          args: [coordinator, --data, /etc/crashpoint, --host, 0.0.0.0, --replica, $(REPLICA), --state, /state/replica]
          env:
            - name: REPLICA
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
          ports:
            - {name: https, containerPort: 7420}
            - {name: raft, containerPort: 7421}
          # /health fails without a majority, and while the replica catches up. A restart repairs neither.
          readinessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          startupProbe:
            tcpSocket: {port: https}
            periodSeconds: 2
            failureThreshold: 150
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
            - {name: state, mountPath: /state}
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
# Names each pod. The replicas must find each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: crashpoint-replicas
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: crashpoint-coordinator}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: crashpoint-coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: crashpoint-coordinator}
