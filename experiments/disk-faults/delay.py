"""delay.py SECONDS PORT...: passes 127.0.0.1:PORT on to 127.0.0.2:PORT, with that delay each way."""
import asyncio, sys
async def pipe(r, w):
    loop, q = asyncio.get_running_loop(), asyncio.Queue()
    async def out():
        while True:
            due, data = await q.get(); await asyncio.sleep(due - loop.time())
            if not data or w.is_closing(): return w.close()
            w.write(data)
    task = asyncio.create_task(out())
    try:
        while data := await r.read(65536): q.put_nowait((loop.time() + float(sys.argv[1]), data))
    except OSError: pass
    q.put_nowait((0, b"")); await task
async def serve(r, w):
    try: r2, w2 = await asyncio.open_connection("127.0.0.2", w.get_extra_info("sockname")[1])
    except OSError: return w.close()
    await asyncio.gather(pipe(r, w2), pipe(r2, w))
async def main():
    for port in sys.argv[2:]: await asyncio.start_server(serve, "127.0.0.1", int(port))
    await asyncio.Event().wait()
asyncio.run(main())
