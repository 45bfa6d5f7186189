import { callAPI, sendChange } from "../api.js";
import { renderTable } from "../elements.js";
import { formatTraffic } from "../format.js";
import { html } from "../libraries.js";

/**
 * A numeric field of Settings. scale converts the shown unit to that of the API, which is seconds for a duration.
 * @typedef {{label: string, scale?: number, isDuration?: boolean}} Field
 */

/** @type {Record<string, Field>} */
const FIELDS = {
  idleTimeout: { label: "Idle timeout, s", isDuration: true },
  deadline: { label: "Deadline, s", isDuration: true },
  queueTimeout: { label: "Queue timeout, s", isDuration: true },
  maxConcurrency: { label: "Max concurrency" },
  instanceConcurrency: { label: "Instance concurrency" },
  cpuMillicores: { label: "CPU cores", scale: 1000 },
  memoryBytes: { label: "Memory, MiB", scale: 2 ** 20 },
};

/**
 * @param {Field} field
 * @param {number} value
 */
const encodeValue = ({ scale = 1, isDuration }, value) => (isDuration ? `${value.toFixed(9)}s` : Math.round(value * scale));

/**
 * Deploys only the fields that the user has changed.
 * @param {import("./service.js").ServiceName} name
 * @param {import("../api.js").Service} service
 * @param {SubmitEvent} event
 * @param {import("../main.js").Context} context
 */
function submitSettings(name, service, event, { canChange, runChange }) {
  event.preventDefault();
  const form = /** @type {HTMLFormElement} */ (event.target);
  const changed = [...form.querySelectorAll("input")].filter((input) => input.valueAsNumber !== Number(input.defaultValue));
  const endsSplit = service.traffic.length > 1 && changed.length > 0;
  if (!canChange || (endsSplit && !confirm(`The new revision replaces the split ${formatTraffic(service.traffic)}. Deploy it?`))) {
    return;
  }
  runChange(`Deploying ${name.service}…`, async () => {
    if (!changed.length) {
      return "No setting has changed.";
    }
    const settings = Object.fromEntries(changed.map((input) => [input.name, encodeValue(FIELDS[input.name], input.valueAsNumber)]));
    const { revision } = await sendChange("CirrusService/Deploy", { ...name, settings });
    form.reset();
    return `${name.service} now serves ${revision}.`;
  });
}

/** @param {import("../api.js").Status} status */
function listOtherValues({ revision, domains = [] }) {
  /** @param {string} field */
  const formatName = (field) => field[0].toUpperCase() + field.slice(1).replace(/[A-Z]/g, (letter) => ` ${letter.toLowerCase()}`);
  const settings = Object.entries(revision.settings)
    .filter(([field]) => !(field in FIELDS))
    .map(([field, value]) => [formatName(field), typeof value === "string" ? value : JSON.stringify(value)]);
  return [
    ["Command", revision.command.join(" ") || "from the image"],
    ["Image", revision.image || "none"],
    ...settings.filter(([, value]) => !["", "0", `{"requests":[]}`].includes(value)),
    ...Object.entries(revision.env ?? {}).map(([variable, value]) => ["Variable", `${variable}=${value}`]),
    ...(revision.secretNames ?? []).map((secret) => ["Secret", secret]),
    ...domains.map((domain) => ["Domain", domain]),
  ];
}

/**
 * The attribute "value" is only the default, so a refresh does not replace a typed number.
 * @param {Record<string, unknown>} settings
 */
const renderInputs = (settings) =>
  Object.entries(FIELDS).map(([field, { label, scale = 1, isDuration }]) => {
    const [value, step] = [parseFloat(String(settings[field] ?? 0)) / scale, isDuration || scale > 1 ? "any" : "1"];
    return html`<label>${label}<input type="number" name=${field} min="0" step=${step} required value=${value} /></label>`;
  });

/**
 * @param {import("./service.js").ServiceName} name
 * @returns {import("./service.js").Tab<import("../api.js").Status>}
 */
export const createSettingsTab = (name) => ({
  load: () => callAPI("CirrusService/GetService", name),
  renderContent: (status, context) =>
    html`<form @submit=${(/** @type {SubmitEvent} */ event) => submitSettings(name, status.service, event, context)}>
        <div class="panel fields">${renderInputs(status.revision.settings)}</div>
        <div class="toolbar">
          <button aria-disabled=${!context.canChange}>Deploy changes</button>
          <span class="muted">This creates a revision from ${status.revision.revision} with all traffic, and needs a token with the scope deploy.</span>
        </div>
      </form>
      <h2>Other settings of ${status.revision.revision}</h2>
      ${renderTable({
        label: "Other settings",
        rows: listOtherValues(status),
        getKey: (row) => row.join(" "),
        emptyText: "None.",
        columns: { Setting: ([label]) => label, Value: ([, value]) => html`<span class="line">${value}</span>` },
      })}`,
});
