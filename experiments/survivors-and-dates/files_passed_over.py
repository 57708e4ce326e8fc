"""An export with no manifest has one sound file, and one more of items in another form. The import must take both, or fail.
--control tries only the forms that D290 names."""
from survivors import *
import bz2, gzip, io, lzma, zipfile


def zipped(data):
    with zipfile.ZipFile(out := io.BytesIO(), "w") as z:
        z.writestr("b.json", data)
    return out.getvalue()


def run():
    c, line = Site(3, 1, 1), lambda pk: json.dumps(dict(Item=dict(pk=S(pk)))).encode() + b"\n"
    forms = {"b.json": line(2), "b.jsonl.gz": gzip.compress(line(2)), "b.txt": b"\xef\xbb\xbf\r\n" + line(2)}
    if not CONTROL:
        forms |= {"utf-16.json": line(2).decode().encode("utf-16"), "b.zip": zipped(line(2)), "b.json.bz2": bz2.compress(line(2)), "b.json.xz": lzma.compress(line(2))}
    passed_over = []
    for i, (name, data) in enumerate(forms.items()):
        c.create(table := f"table{i}")
        os.mkdir(folder := f"{c.dir}/export{i}")
        for path, content in ("a.json.gz", gzip.compress(line(1))), (name, data):
            with open(f"{folder}/{path}", "wb") as f:
                f.write(content)
        log(name, said := c.cli("import", table, folder))
        if said[0] == 0 and len(c.scan(table)) < 2:
            passed_over.append(name)
    log("passed over:", passed_over)
    return passed_over


main(run)
