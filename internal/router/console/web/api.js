// Talks to the router.

// A Failure has the HTTP status, and DynamoDB's name for the error if it has one.
export class Failure extends Error {
  constructor(status, { __type = "", message }) {
    super(message);
    this.status = status;
    this.type = __type.split("#").pop();
  }
}

export async function request(method, path, input, signal) {
  const response = await fetch(path, { method, signal, body: input && JSON.stringify(input) });
  const answer = await response.json().catch(() => ({ message: `The router answered ${response.status}` }));
  if (!response.ok) throw new Failure(response.status, answer);
  return answer;
}

export const call = (name, input, signal) => request("POST", `calls/Heatsink.${name}`, input, signal);

// late is when a step that hasn't ended makes the page say that it is out of date.
const late = 4000;

// poll repeats a step until the signal fires, and tells the page how each one went. It rests
// while the tab is hidden, so that a forgotten tab doesn't keep nodes recording.
export async function poll(signal, every, step) {
  const tell = trouble => signal.aborted || dispatchEvent(new CustomEvent("polled", { detail: trouble }));
  while (!signal.aborted) {
    const next = new Promise(resolve => setTimeout(resolve, every));
    if (!document.hidden) {
      const waiting = setTimeout(tell, late, new Error("The cluster is slow to answer"));
      await step().then(() => tell(null), tell);
      clearTimeout(waiting);
    }
    await next;
  }
}
