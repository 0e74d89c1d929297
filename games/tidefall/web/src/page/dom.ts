// The little that the page needs in place of a framework.

export function byId<T extends HTMLElement = HTMLElement>(id: string): T {
  return document.getElementById(id) as T;
}

/** Text is always set as text, since some of it comes from other players. */
export function add<Tag extends keyof HTMLElementTagNameMap>(parent: Element, tag: Tag, text = "") {
  const child = parent.appendChild(document.createElement(tag));
  child.textContent = text;
  return child;
}

/** Shows a line over the sea for a few seconds. */
export function notify(text: string): void {
  const notice = byId("notice");
  notice.textContent = text;
  notice.animate({ opacity: [1, 1, 0], offset: [0, 0.85, 1] }, 3_500);
}

/** A `bigint` is formatted as exactly as a `number`. */
export function figure(count: number | bigint): string {
  return count.toLocaleString("en");
}
