"""S10: one address keeps 3,000 silent connections at a router that may open 512 files. A newcomer at another address must not wait long.
Before that, 1,500 honest connections from one address make a request each, all at once."""
import resource, selectors, socket, threading, time, os, signal
from rig.sdk import Cluster, main
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials


def case(_):
    resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
    with Cluster("--nodes", "3", "--controls", "1") as cluster:
        router = cluster.members("router")[0]
        os.kill(router["pid"], signal.SIGKILL)
        time.sleep(0.5)
        router["argv"] = ["sh", "-c", 'ulimit -n 512 && exec "$@"', "sh", *router["argv"]]
        cluster.restart(router)
        time.sleep(2)
        address, done = ("127.0.0.1", int(router["address"].split(":")[1])), threading.Event()
        signed = AWSRequest("POST", f"http://{router['address']}/", {"Host": router["address"], "X-Amz-Target": "DynamoDB_20120810.ListTables", "Content-Length": "2"}, b"{}")
        SigV4Auth(Credentials(cluster.info["access_key"], cluster.info["secret_key"]), "dynamodb", "local").add_auth(signed)
        request = ("POST / HTTP/1.1\r\n" + "".join(f"{k}: {v}\r\n" for k, v in signed.headers.items()) + "\r\n{}").encode()

        def ask(source):
            s = socket.create_connection(address, 30, (source, 0))
            s.sendall(request)
            return s

        def answered(s):
            with s:
                try:
                    return bool(s.recv(12))
                except OSError:
                    return False

        def flood():
            with selectors.DefaultSelector() as held:
                while not done.is_set():
                    while len(held.get_map()) < 3000:
                        held.register(socket.create_connection(address), selectors.EVENT_READ)
                    for key, _ in held.select(0.1):
                        held.unregister(key.fileobj).fileobj.close()
        rush = sum(map(answered, [ask("127.0.0.1") for _ in range(1500)]))
        print(rush, "of the rush were answered")
        flooder, waits = threading.Thread(target=flood), {}
        flooder.start()
        time.sleep(2)
        for source in ["127.0.0.2", "127.0.0.1"] * 3:
            began = time.time()
            waits.setdefault(source, []).append(round(time.time() - began, 2) if answered(ask(source)) else None)
        done.set()
        flooder.join()
        print("newcomers waited", waits)
        return rush < 1500 or any(w is None or w > 5 for w in waits["127.0.0.2"]) or None in waits["127.0.0.1"]


main(case)
