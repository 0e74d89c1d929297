"""A MinIO inside the check's namespaces, for `operate.py --backups bucket`."""

import os

from cluster import HUB, Process

BUCKET = "s3://backups"


def server(data, logs):
    """It listens on all addresses, since each world makes the hub anew. Commands that are started from now on have its address and credentials."""
    os.makedirs(f"{data}/minio/backups")
    user, password, address = "independent", "only-for-this-check", f"{HUB}:9000"
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(MINIO_ROOT_USER=user, MINIO_ROOT_PASSWORD=password, MINIO_BROWSER="off", MINIO_UPDATE="off", MINIO_CALLHOME_ENABLE="off")
    os.environ.update(AWS_ACCESS_KEY_ID=user, AWS_SECRET_ACCESS_KEY=password, AWS_ENDPOINT_URL=f"http://{address}", NO_PROXY=f"{HUB}/24")
    return Process("minio", f"minio server --quiet --certs-dir {data}/minio-certs --address :9000 {data}/minio".split(), logs)
