// A table that shows its first few rows, however many it has. It sorts by any column, and can be filtered.

import { html, patch } from "./dom.js";
import { count } from "./format.js";

const MORE_ROWS = 50;

export class Table {
  #head = html("tr", {});
  #body = html("tbody", {});
  #note = html("span", { class: "dim" });
  #more = html("button", { class: "quiet" });
  #filter = html("input", { type: "search", placeholder: "Filter", "aria-label": "Filter" });
  #rows = [];
  #limit;
  #order;

  /**
   * A column has a `title` and a `value` to sort by, and may `show` that otherwise. It is text, unless it is a
   * `number`, perhaps with a `bar`. Until a title is clicked, rows keep their order. With `words`, there is a filter.
   */
  constructor(section, { columns, empty, rows = 8, words, kind = () => undefined }) {
    Object.assign(this, { columns, empty, firstRows: rows, words, kind });
    this.#limit = rows;
    for (const column of columns) {
      const button = html("button", {}, column.title);
      button.onclick = () => this.#sortBy(column);
      this.#head.append(html("th", { class: column.number && "number" }, button));
    }
    this.#filter.oninput = () => this.#draw();
    this.#more.onclick = () => {
      this.#limit = this.#more.textContent === "Show fewer" ? rows : this.#limit + MORE_ROWS;
      this.#draw();
    };
    if (words) section.querySelector("h2").after(this.#filter);
    const table = html("table", {}, html("thead", {}, this.#head), this.#body);
    section.append(html("div", { class: "scrolls" }, table), html("footer", {}, this.#note, this.#more));
  }

  show(rows) {
    this.#rows = rows;
    this.#draw();
  }

  /** Shows only the rows with this word, or all again if it did already. */
  pick(word) {
    this.#filter.value = this.#filter.value === word ? "" : word;
    this.#draw();
  }

  #sortBy(column) {
    const sign = this.#order?.column === column ? -this.#order.sign : column.number ? -1 : 1;
    this.#order = { column, sign };
    [...this.#head.children].forEach((title, at) => {
      title.ariaSort = this.columns[at] !== column ? null : sign > 0 ? "ascending" : "descending";
    });
    this.#draw();
  }

  #chosen() {
    const wanted = this.#filter.value.trim().toLowerCase();
    const having = (matches) => this.#rows.filter((row) => this.words(row).some(matches));
    let rows = wanted ? having((word) => word?.toLowerCase() === wanted) : this.#rows;
    // So that `n1` need not bring `n10` to `n199` along.
    if (wanted && rows.length === 0) rows = having((word) => word?.toLowerCase().includes(wanted));
    if (!this.#order) return rows;
    const { column, sign } = this.#order;
    const compare = column.number ? (a, b) => (a ?? -1) - (b ?? -1) : natural.compare;
    return rows.toSorted((a, b) => sign * compare(column.value(a), column.value(b)));
  }

  #draw() {
    const rows = this.#chosen();
    const most = this.columns.map(({ bar, value }) => bar && Math.max(1, ...this.#rows.map(value)));
    const field = (row, { value, show, number, grows }, at) => {
      const content = show ? show(value(row), row) : (value(row) ?? "–");
      const title = grows && typeof content === "string" ? content : undefined;
      const field = html("td", { class: number ? "number" : grows && "grows", title }, content);
      if (most[at]) field.style.setProperty("--bar", `${Math.round((100 * value(row)) / most[at])}%`);
      return field;
    };
    const line = (row) =>
      html(
        "tr",
        { class: this.kind(row) },
        this.columns.map((it, at) => field(row, it, at)),
      );
    patch(this.#body, rows.slice(0, this.#limit).map(line));

    const isCut = rows.length > this.#limit;
    const nothing = this.#rows.length > 0 ? "Nothing matches." : this.empty;
    this.#head.hidden = rows.length === 0;
    this.#note.textContent = isCut ? `${this.#limit} of ${count(rows.length)}` : rows.length ? "" : nothing;
    this.#more.textContent = isCut ? "Show more" : "Show fewer";
    this.#more.hidden = rows.length <= this.firstRows;
  }
}

const natural = new Intl.Collator("en", { numeric: true });
