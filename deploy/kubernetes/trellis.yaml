# Three nodes in the namespace `trellis`, one in each zone. docs/kubernetes.md has the steps.
apiVersion: v1
kind: ConfigMap
metadata:
  name: trellis
  namespace: trellis
data:
  withdrawals.toml: |
    signing_keys = [0]
    withdrawn = []
  trellis.toml: |
    cluster = "basketline"
    # Below the volume's root, whose owner and mode belong to the kubelet.
    data = "/var/lib/trellis/data"
    secret_file = "/etc/trellis/certs/secret"
    withdrawals_file = "/etc/trellis/config/withdrawals.toml"
    memory_mib = 2048
    threads = 2
    drain_s = 7
    log_format = "json"

    [listen]
    http = "0.0.0.0:7001"
    grpc = "0.0.0.0:7002"
    peer = "0.0.0.0:7003"

    [[members]]
    name = "trellis-0"
    region = "a"
    http = "trellis-0.nodes.trellis.svc:7001"
    grpc = "trellis-0.nodes.trellis.svc:7002"
    peer = "trellis-0.nodes.trellis.svc:7003"

    [[members]]
    name = "trellis-1"
    region = "b"
    http = "trellis-1.nodes.trellis.svc:7001"
    grpc = "trellis-1.nodes.trellis.svc:7002"
    peer = "trellis-1.nodes.trellis.svc:7003"

    [[members]]
    name = "trellis-2"
    region = "c"
    http = "trellis-2.nodes.trellis.svc:7001"
    grpc = "trellis-2.nodes.trellis.svc:7002"
    peer = "trellis-2.nodes.trellis.svc:7003"
---
# Each node's own name. Nodes must find each other before they are ready.
apiVersion: v1
kind: Service
metadata:
  name: nodes
  namespace: trellis
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: trellis}
---
# Any node that takes edits.
apiVersion: v1
kind: Service
metadata:
  name: lists
  namespace: trellis
spec:
  selector: {app: trellis}
  ports:
    - {name: https, port: 7001}
    - {name: grpc, port: 7002}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: trellis
  namespace: trellis
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: trellis}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: trellis
  namespace: trellis
spec:
  serviceName: nodes
  replicas: 3
  podManagementPolicy: Parallel
  # A ready node may still be rejoining, so a rolling update could stop claims. Delete each pod after `trellis node can-stop`.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: trellis}
  template:
    metadata:
      labels: {app: trellis}
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {app: trellis}
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 7001
        runAsGroup: 7001
        fsGroup: 7001
        # By default each start would run `chown` over the folder, which a node takes for a disk that was put back.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: trellis
          image: trellis:0.2.0
          args:
            - serve
            - --config=/etc/trellis/config/trellis.toml
            - --name=$(POD)
            - --tls-certificate=/etc/trellis/certs/$(POD).crt
            - --tls-key=/etc/trellis/certs/$(POD).key
            - --tls-authority=/etc/trellis/certs/ca.crt
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # The rest are for commands under `kubectl exec`.
            - {name: TRELLIS_NODES, value: "$(POD).nodes.trellis.svc:7002"}
            - {name: TRELLIS_CA, value: /etc/trellis/certs/ca.crt}
            - {name: TRELLIS_CREDENTIAL_FILE, value: /etc/trellis/certs/admin.credential}
          ports:
            - {name: https, containerPort: 7001}
            - {name: grpc, containerPort: 7002}
            - {name: peer-tcp, containerPort: 7003}
            - {name: peer-quic, containerPort: 7003, protocol: UDP}
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /livez}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: "3", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/trellis}
            - {name: config, mountPath: /etc/trellis/config, readOnly: true}
            - {name: certs, mountPath: /etc/trellis/certs, readOnly: true}
      volumes:
        - name: config
          configMap: {name: trellis}
        - name: certs
          secret: {secretName: trellis, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 100Gi}
