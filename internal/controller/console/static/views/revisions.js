import { callAPI, sendChange } from "../api.js";
import { renderButton, renderServiceLink, renderTable } from "../elements.js";
import { formatTime, formatTraffic } from "../format.js";
import { html, nothing } from "../libraries.js";

/** @typedef {import("../api.js").Revision} Revision */
/** @typedef {import("../main.js").Context} Context */

/**
 * @param {import("./service.js").ServiceName} name
 * @param {string} revision
 * @param {Context} context
 */
function rollBack(name, revision, { runChange }) {
  if (!confirm(`Send all traffic of ${name.service} to ${revision}?`)) {
    return;
  }
  runChange(`Sending all traffic of ${name.service} to ${revision}…`, async () => {
    const { outdatedSecrets } = await sendChange("CirrusService/Rollback", { ...name, revision });
    document.querySelector("form")?.reset();
    const warning = outdatedSecrets?.length ? ` It predates changes to the secrets ${outdatedSecrets.join(", ")}; the next deploy applies them again.` : "";
    return `${name.service} now serves ${revision}.${warning}`;
  });
}

/**
 * @param {import("./service.js").ServiceName} name
 * @param {SubmitEvent} event
 * @param {Context} context
 */
function submitTraffic(name, event, { canChange, runChange }) {
  event.preventDefault();
  const form = /** @type {HTMLFormElement} */ (event.target);
  const traffic = [...new FormData(form)].map(([revision, value]) => ({ revision, percent: Number(value) })).filter(({ percent }) => percent > 0);
  if (canChange) {
    runChange(`Changing the traffic of ${name.service}…`, async () => {
      const result = await sendChange("CirrusService/SetTraffic", { ...name, traffic });
      form.reset();
      return `${name.service} now serves ${formatTraffic(result.traffic)}.`;
    });
  }
}

/**
 * The attribute "value" is only the default, so a refresh does not replace a typed number.
 * @param {Revision} revision
 */
const renderPercentInput = ({ revision, trafficPercent = 0 }) =>
  html`<input type="number" name=${revision} aria-label="Traffic of ${revision} in percent" min="0" max="100" value=${trafficPercent} /> %`;

/**
 * @param {import("./service.js").ServiceName} name
 * @returns {import("./service.js").Tab<{revisions: Revision[]}>}
 */
export const createRevisionsTab = (name) => ({
  load: () => callAPI("CirrusService/ListRevisions", name),
  renderContent: ({ revisions }, context) =>
    html`<form @submit=${(/** @type {SubmitEvent} */ event) => submitTraffic(name, event, context)}>
      ${renderTable({
        label: "Revisions",
        rows: revisions,
        getKey: ({ revision }) => revision,
        emptyText: "No revisions.",
        columns: {
          Revision: ({ revision }) => revision,
          Traffic: renderPercentInput,
          Rollback: ({ revision, trafficPercent }) =>
            trafficPercent === 100 ? nothing : renderButton(`Serve only ${revision}`, context.canChange, () => rollBack(name, revision, context)),
          Created: ({ createTime }) => formatTime(createTime),
          Preview: ({ previewUrl }) => (previewUrl ? renderServiceLink(previewUrl) : "disabled"),
          Command: ({ command }) => command.join(" ") || "from the image",
          Image: ({ image }) => image || "none",
        },
      })}
      <div class="toolbar">
        <button aria-disabled=${!context.canChange}>Split traffic</button>
        <span class="muted">The percentages must add up to 100. Changes need a token with the scope deploy.</span>
      </div>
    </form>`,
});
