// Makes elements. Strings only ever become text, since players choose keys, values and accounts.

const SVG = "http://www.w3.org/2000/svg";

export function html(tag, attributes, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes, ...children) {
  return fill(document.createElementNS(SVG, tag), attributes, children);
}

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined) element.setAttribute(name, value);
  }
  for (const child of children.flat()) element.append(child ?? "");
  return element;
}

/** Gives `parent` these children, but leaves alone what is the same, so that clicks and selections survive. */
export function patch(parent, children) {
  children.forEach((child, at) => {
    const old = parent.children[at];
    if (!old) parent.append(child);
    else if (old.isEqualNode(child)) return;
    else if (old.tagName === "TR" && old.className === child.className) patch(old, [...child.children]);
    else old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

/** Opens the inspector. */
export function objectLink(key, text = key) {
  return html("a", { class: "key", href: `#${new URLSearchParams({ object: key })}`, title: key }, text);
}
