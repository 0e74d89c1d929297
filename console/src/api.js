// Asks the node that served this page.

const TIMEOUT_MS = 10_000;

/** The text of an answer. Throws a sentence for the operator if there is none. */
export async function ask(page, { method = "GET", timeoutMs = TIMEOUT_MS } = {}) {
  let response, text;
  try {
    response = await fetch(`api/${page}`, { method, signal: AbortSignal.timeout(timeoutMs) });
    text = await response.text();
  } catch {
    throw new Error("The node that served this page does not answer.");
  }
  if (!response.ok) throw new Error(text.trim() || `The node answers ${response.status}.`);
  return text;
}
