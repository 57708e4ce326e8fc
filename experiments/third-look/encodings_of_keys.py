"""prepare is given one key or prefix in several encodings. It must send that key, or fail. --control tries only files and UTF-8."""
from look import *


def run():
    c, key = Cluster(), "café"
    c.create("scores")
    cases = [("--keys-file", e) for e in ("utf-8", "utf-8-sig", "utf-16", "utf-16-le", "utf-16-be", "utf-32", "cp1252")]
    cases += [(flag, e) for flag in ("--key", "--prefix") for e in ("utf-8", "latin-1")[:1 if CONTROL else 2]]
    wrong = False
    for flag, encoding in cases:
        with open(c.dir + "/keys", "wb") as f:
            f.write((key + "\r\n").encode(encoding))
        proxy = Holder(c, "PrepareTable")
        process = proxy.spawn("prepare", "scores", "--for", "1h", flag, "keys" if flag == "--keys-file" else os.fsdecode(key.encode(encoding)))
        until(lambda: proxy.held or process.poll() is not None)
        process.kill()
        sent = [[k["pk"]["S"] for k in body["Keys"] or []] + (body["KeyPrefixes"] or []) for body in (json.loads(call[0]) for call in proxy.held)]
        log(flag, encoding, ascii(sent), proxy.release())
        wrong |= any(keys != [key] for keys in sent)
    return wrong


main(run)
