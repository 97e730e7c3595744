// Tables and figures of the views that are refreshed.
import { createElement } from "./elements.js";

export const UNKNOWN = "?";

export function formatCount(count) {
  return Math.round(count).toLocaleString("en");
}

/** A rate above 0 never rounds to 0. */
export function formatRate(rate) {
  return rate < 10 ? String(Number(rate.toPrecision(2))) : formatCount(rate);
}

export function formatSize(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

export function formatSeconds(millis) {
  return `${(millis / 1000).toFixed(1)} s`;
}

export function sumField(items, name) {
  return items.reduce((sum, item) => sum + item[name], 0);
}

export function createAlert(text) {
  return createElement("span", { class: "alert" }, text);
}

/**
 * Fills a table; `columns` maps each heading to the function that makes its cell. An unchanged cell
 * keeps its element, and so its focus, its selection and its listeners.
 */
export function fillTable(table, items, columns) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const rows = [
    createRow("th", items.length ? Object.keys(columns) : ["None"]),
    ...items.map((item) => createRow("td", Object.values(columns).map((getCell) => getCell(item)))),
  ];
  const oldRows = [...table.children];
  oldRows.splice(rows.length).forEach((row) => row.remove());
  rows.forEach((row, index) => {
    const oldRow = oldRows[index];
    if (!oldRow) {
      table.append(row);
    } else if (oldRow.cells.length !== row.cells.length) {
      oldRow.replaceWith(row);
    } else {
      [...row.cells].forEach((cell, column) => cell.isEqualNode(oldRow.cells[column]) || oldRow.cells[column].replaceWith(cell));
    }
  });
  return table;
}
