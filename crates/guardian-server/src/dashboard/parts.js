// What the page is built from. Text reaches it only as text nodes, never as markup.

export const byId = (id) => document.getElementById(id);
export const digits = (value) => value?.toLocaleString("en") ?? "–";

export function write(id, text) {
  // Writing the same again would undo a selection, and have a screen reader repeat it.
  if (byId(id).textContent !== text) byId(id).textContent = text;
}

function fill(node, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children);
  return node;
}
export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
export const named = (name) => html("span", { class: "name", title: name }, name);
export const row = (attributes, cells) => html("tr", attributes, ...cells.map((cell) => html("td", {}, ...[cell].flat())));

/**
 * Draws a line or two over the last `span_s` seconds. Each point has its `age_s`, and they come
 * about every `step_s`. Each of `series` gives a point's value, or null.
 */
export function drawChart(id, { points, span_s, step_s }, ...series) {
  const [width, left, top, bottom] = [byId(id).clientWidth, 48, 10, 128];
  const greatest = Math.max(10, ...series.flatMap((value) => points.map(value)));
  const ceiling = [1, 2, 4, 6, 8, 10].map((it) => it * 10 ** Math.floor(Math.log10(greatest))).find((it) => it >= greatest);
  const x = (age) => width - 2 - (age / span_s) * (width - 2 - left);
  const y = (value) => bottom - (value / ceiling) * (bottom - top);

  const grid = [0, ceiling / 2, ceiling].flatMap((value) => [
    svg("line", { x1: left, x2: width, y1: y(value), y2: y(value) }),
    svg("text", { x: left - 8, y: y(value) + 4, "text-anchor": "end" }, digits(value)),
  ]);
  const label = (age) => (age === 0 ? "now" : age < 3600 ? `${age / 60} min ago` : `${age / 3600} h ago`);
  const times = [[span_s, "start"], [span_s / 2, "middle"], [0, "end"]].map(([age, anchor]) =>
    svg("text", { x: x(age), y: bottom + 16, "text-anchor": anchor }, label(age)));
  const line = (value, number) => {
    const known = points.filter((point) => value(point) !== null && point.age_s <= span_s);
    const step = (point, i) =>
      `${known[i - 1]?.age_s - point.age_s < 1.5 * step_s ? "L" : "M"}${x(point.age_s)} ${y(value(point))}h0`;
    return svg("path", { class: ["first", "second"][number], d: known.map(step).join("") });
  };
  byId(id).replaceChildren(svg("svg", {}, ...grid, ...times, ...series.map(line).reverse()));
}
