"""D166: an UpdateTable that is slow on its way to control gives an attribute a second type. No item that has the attribute can then be written.

With --remake, the table is made again meanwhile, with that attribute as its key, and then takes no write at all.
--control makes the other change before the slow call begins."""
import queue
from balancers import *


class SlowLink:
    """Delays what is sent to the target."""

    def __init__(self, target):
        self.delay, self.listener = 0, socket.create_server(("127.0.0.1", 0))
        self.address = "127.0.0.1:%d" % self.listener.getsockname()[1]
        self.start(self.accept, target.split(":"))

    def start(self, work, *args):
        def quietly():
            with contextlib.suppress(OSError):
                work(*args)
        threading.Thread(target=quietly, daemon=True).start()

    def accept(self, target):
        while True:
            near, far = self.listener.accept()[0], socket.create_connection(target)
            for source, sink in (near, far), (far, near):
                held = queue.Queue()
                self.start(self.read, source, held, source is near)
                self.start(self.write, sink, held)

    def read(self, source, held, slow):
        while data := source.recv(65536):
            held.put((time.time() + self.delay * slow, data))

    def write(self, sink, held):
        while True:
            due, data = held.get()
            time.sleep(max(0, due - time.time()))
            sink.sendall(data)


def add_index(db, name, kind):
    print(f"adding {name} on score as {kind}:", attempt(
        db.update_table, TableName="scores", AttributeDefinitions=[{"AttributeName": "score", "AttributeType": kind}],
        GlobalSecondaryIndexUpdates=[{"Create": index(name, "score")}])[0])


def case(control):
    with Cluster("--nodes", "3", "--routers", "2", "--controls", "1") as c:
        router, address = c.members("router")[1], c.members("control")[0]["address"]
        link = SlowLink(address)
        os.kill(router["pid"], signal.SIGKILL)
        time.sleep(0.5)
        router["argv"] = [word.replace(address, link.address) for word in router["argv"]]
        c.restart(router)
        db, slow, item = c.client(), c.client(1), {"pk": S("ada"), "score": S("7")}
        make_table(db, "scores")
        slow.put_item(TableName="scores", Item=item)

        def other_change():
            if "--remake" in sys.argv:
                db.delete_table(TableName="scores")
                db.get_waiter("table_not_exists").wait(TableName="scores", WaiterConfig={"Delay": 0.1, "MaxAttempts": 200})
                make_table(db, "scores", ("pk", "score"))
            else:
                add_index(db, "by-text", "S")
                await_active(db, "scores")

        if control:
            other_change()
        link.delay = 4
        call = threading.Thread(target=add_index, args=(slow, "by-number", "N"))
        call.start()
        if not control:
            time.sleep(link.delay + 0.3)  # the router has read the table, and its update is on its way
            other_change()
        call.join()
        link.delay = 0
        print(await_active(db, "scores")["AttributeDefinitions"])
        puts = [attempt(db.put_item, TableName="scores", Item={**item, "score": v}) for v in (S("7"), N(7))]
        for outcome, response in puts:
            print("put:", outcome, response.get("Error", {}).get("Message", ""))
        return all(outcome == "ValidationException" for outcome, _ in puts)


main(case)
