"""An import must load only files that match the export's manifest. An edited copy of one lies in a folder beside data/; --control gives it another name."""
from rig.cluster import *
import base64, gzip
def run():
    c = Cluster(); pack = lambda pk: gzip.compress(json.dumps(dict(Item=dict(pk=S(pk)))).encode() + b"\n"); real = pack("real")
    manifest = json.dumps(dict(itemCount=1, md5Checksum=base64.b64encode(hashlib.md5(real).digest()).decode(), dataFileS3Key="AWSDynamoDB/1/data/a.json.gz")).encode()
    for name, data in {"manifest-files.json": manifest, "data/a.json.gz": real, "copy/b.json.gz" if CONTROL else "copy/a.json.gz": pack("edited")}.items():
        path = f"{c.dir}/export/{name}"; os.makedirs(os.path.dirname(path), exist_ok=True); open(path, "wb").write(data)
    rc, out = c.cli("import", "players", "export", "--partition-key", "pk"); log(rc, out)
    return rc == 0 or "b.json.gz is not listed" not in out and "the name of another file" not in out or bool(c.call("ListTables")["TableNames"])
main(run)
