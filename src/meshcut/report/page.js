// Draws `plan`, which page.py defines above this script.

const byId = (id) => document.getElementById(id);
const SVG_TAGS = new Set(["svg", "rect", "text", "path", "line", "title"]);
const MOST_TILES = 16; // along each side of the picture

function make(tag, attributes = {}, ...children) {
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "onclick") element.onclick = value;
    else element.setAttribute(name, value);
  }
  element.append(...children);
  return element;
}

function bytes(count) {
  const [unit, size] = [["TB", 1e12], ["GB", 1e9], ["MB", 1e6], ["kB", 1e3]].find(([, size]) => count >= size) ?? ["B", 1];
  return `${(count / size).toFixed(size === 1 || count >= 100 * size ? 0 : 1)} ${unit}`;
}

const cell = (...children) => make("td", {}, ...children);
const numberCell = (text) => make("td", { class: "number" }, text);
const code = (text) => make("code", {}, text);
const faint = (text) => make("span", { class: "faint" }, text);

function drawBars(id, rows) {
  const largest = Math.max(...rows.map(([, size]) => size)) || 1;
  for (const [name, size, label = bytes(size)] of rows) {
    const bar = make("div", { class: "bar", style: `width:${(100 * size) / largest}%` });
    byId(id).append(make("tr", {}, cell(name), numberCell(label), make("td", { width: "40%" }, bar)));
  }
}

function drawTimeline() {
  const [picture, laneHeight, barHeight] = [byId("timeline"), 36, 20];
  plan.lanes.forEach((lane, row) => {
    const [bottom, width] = [(row + 1) * laneHeight - 2, 600 / lane.slices.length];
    picture.append(make("text", { x: 0, y: bottom - barHeight - 3 }, lane.name));
    picture.append(make("rect", { class: "idle", x: 0, y: bottom - barHeight, width: 600, height: barHeight }));
    lane.slices.forEach(([busy, line, isBackward], index) => {
      if (!busy) return;
      const [phase, height] = [isBackward ? "backward" : "forward", busy * barHeight];
      picture.append(make("rect", { class: phase, x: index * width, y: bottom - height, width, height }, make("title", {}, `${line} (${phase})`)));
    });
  });
  const y = plan.lanes.length * laneHeight + 11;
  picture.append(make("text", { x: 0, y }, "0"), make("text", { x: 600, y, "text-anchor": "end" }, plan.step));
  picture.append(make("text", { class: "forward", x: 250, y }, "forward"), make("text", { class: "backward", x: 300, y }, "backward"));
  picture.setAttribute("viewBox", `0 0 600 ${y + 4}`);
}

function drawMemory() {
  const peak = Math.max(1, ...plan.memory);
  const showsCap = plan.cap !== null && plan.cap < 4 * peak;
  const y = (size) => 135 - (120 * size) / Math.max(peak, showsCap ? plan.cap : 0);
  const width = 600 / plan.memory.length;
  const steps = plan.memory.map((size, index) => `V${y(size)}H${(index + 1) * width}`).join("");
  const peakX = Math.min(530, plan.memory.indexOf(peak) * width);
  byId("memory").append(
    make("path", { d: `M0 135${steps}V135Z` }),
    make("text", { x: peakX, y: y(peak) - 3 }, `peak ${bytes(peak)}`),
    make("text", { x: 0, y: 148 }, "start of the step"),
    make("text", { x: 600, y: 148, "text-anchor": "end" }, "end"),
  );
  if (showsCap) {
    const line = make("line", { x1: 0, x2: 600, y1: y(plan.cap), y2: y(plan.cap) });
    byId("memory").append(line, make("text", { x: 0, y: y(plan.cap) - 3 }, `cap ${bytes(plan.cap)}`));
  }
  for (const array of plan.peakArrays) {
    const choose = () => {
      showArrays(array.name, [array], []);
      byId("detail").scrollIntoView({ block: "nearest" });
    };
    const cells = [numberCell(bytes(array.bytes)), cell(code(array.text)), cell(faint(`${array.kind}, ${array.name}`))];
    byId("peak").append(make("tr", { class: "pick", onclick: choose }, ...cells));
  }
}

// The first device that holds block `index` of a dimension split by these [stride, size] parts.
function firstDevice(parts, index) {
  let device = 0;
  for (const [stride, size] of [...parts].reverse()) {
    device += (index % size) * stride;
    index = Math.floor(index / size);
  }
  return device;
}

function drawTiling(array) {
  const ways = array.dims.map((parts) => parts.reduce((product, [, size]) => product * size, 1));
  const mostSplit = [...ways.keys()].sort((a, b) => ways[b] - ways[a] || array.shape[b] - array.shape[a]);
  const [rowDim, columnDim] = mostSplit.slice(0, 2).sort((a, b) => a - b);
  const [rows, columns] = [rowDim, columnDim].map((dim) => Math.min(ways[dim] ?? 1, MOST_TILES));
  const label = (dim) => {
    if (dim === undefined) return "";
    const split = ways[dim] > 1 ? `${ways[dim]} blocks over ${array.dimNames[dim]}` : "not split";
    return `dimension ${dim}: ${split}${ways[dim] > MOST_TILES ? ` (first ${MOST_TILES})` : ""}`;
  };
  const picture = make("svg", { viewBox: "0 0 420 300", role: "img", "aria-label": "Which device holds each block" });
  picture.append(make("text", { x: 20, y: 11 }, label(columnDim)));
  picture.append(make("text", { transform: "translate(11 296) rotate(-90)" }, label(rowDim)));
  const [width, height] = [396 / columns, 280 / rows];
  for (let row = 0; row < rows; row++) {
    for (let column = 0; column < columns; column++) {
      const device = firstDevice(array.dims[rowDim] ?? [], row) + firstDevice(array.dims[columnDim] ?? [], column);
      const [x, y] = [20 + column * width, 16 + row * height];
      picture.append(make("rect", { x, y, width, height, fill: `hsl(${(device * 47) % 360} 60% 80%)` }));
      picture.append(make("text", { class: "device", x: x + width / 2, y: y + height / 2 }, device));
    }
  }
  const notes = [`Each device holds [${array.block.join(", ")}]. A tile shows the first device that has it.`];
  if (array.copies) notes.push(`It is replicated over ${array.copies}.`);
  for (const [axes, origin] of Object.entries(array.origins)) notes.push(`${axes} comes from ${origin}.`);
  byId("tiling").replaceChildren(picture, ...notes.map((note) => make("div", { class: "faint" }, note)));
}

function pick(element, among) {
  among.querySelector(".picked")?.classList.remove("picked");
  element.classList.add("picked");
}

function showArrays(title, arrays, moves) {
  byId("chosen").textContent = title;
  const rows = arrays.map((array) => {
    const row = make("div", { class: "pick" }, code(array.text), " ", faint(array.name));
    row.onclick = () => {
      pick(row, byId("arrays"));
      drawTiling(array);
    };
    return row;
  });
  byId("arrays").replaceChildren(...rows);
  byId("tiling").replaceChildren();
  rows[0]?.click();
  const describe = (move) => make("p", {}, `${move.kind}, ${bytes(move.bytes)} x ${move.trips}: `, code(move.after), " ", faint(move.reason));
  byId("moves").replaceChildren(...moves.slice(0, 6).map(describe));
}

function drawSource() {
  let costliest = { sent: -1 };
  for (const file of plan.files) {
    const name = file.path.split("/").pop();
    byId("source").append(make("div", { class: "line" }, make("span"), make("span"), make("b", {}, name)));
    file.lines.forEach((text, index) => {
      const arrays = file.arrays[index + 1] ?? [];
      const moves = plan.collectives.filter((move) => move.file === file.path && move.line === index + 1);
      const sent = moves.reduce((total, move) => total + move.bytes * move.trips, 0);
      const body = make("span", {}, text, arrays.length ? make("em", {}, text.match(/^\s*/)[0] + arrays[0].text) : "");
      const row = make("div", { class: "line" }, make("span", {}, sent ? bytes(sent) : ""), faint(index + 1), body);
      byId("source").append(row);
      if (!arrays.length && !moves.length) return;
      row.classList.add("pick");
      row.onclick = () => {
        pick(row, byId("source"));
        showArrays(`${name}:${index + 1}`, arrays, moves);
      };
      if (sent > costliest.sent) costliest = { sent, row };
    });
  }
  costliest.row?.click();
  byId("source").scrollTop = (costliest.row?.offsetTop ?? 0) - 280;
}

function drawCollectives() {
  for (const move of plan.collectives) {
    const place = move.place + (move.backward ? " (backward)" : "");
    const what = cell(code(`${move.before} → ${move.after}`), make("div", { class: "faint" }, move.reason));
    const cost = [numberCell(bytes(move.bytes * move.trips)), numberCell(`${bytes(move.bytes)} x ${move.trips}`)];
    byId("collectives").append(make("tr", {}, ...cost, cell(place), cell(move.kind), what));
  }
}

byId("title").append(plan.title, " ", make("small", {}, `plan ${plan.hash}`));
byId("headline").textContent = plan.headline;
byId("warnings").append(...plan.warnings.map((warning) => make("li", {}, warning)));
drawTimeline();
drawBars("time", plan.timeSpent);
drawMemory();
drawBars("kinds", plan.memoryByKind);
drawBars("axes", plan.sentByAxis);
drawSource();
drawCollectives();
