// The live part of the page: heights, latency, blocks and validators.

import { fetchJson, formatInteger, renderRows, setText } from "./common.js";

const POLL_INTERVAL_MS = 250;
const SHOWN_BLOCK_COUNT = 10;
const STALLED_SLOT_COUNT = 10;

let slotDurationMs = null;
let shownBlocks = [];

function abbreviate(text) {
  return { text: `${text.slice(0, 10)}…${text.slice(-6)}`, title: text };
}

function formatLatency(latencyMs) {
  if (latencyMs === 0) return "–";
  return latencyMs < 60_000 ? `${formatInteger(latencyMs)} ms` : "> 1 min";
}

function renderHealth(text, level) {
  setText("health", text);
  document.getElementById("health").className = `badge ${level}`;
}

function renderStatus(status) {
  setText("network-name", status.network_name);
  setText("chain-id", status.chain_id);
  setText("head-height", formatInteger(status.head_height));
  setText("justified-height", formatInteger(status.justified_height));
  setText("finalized-height", formatInteger(status.finalized_height));
  setText("latency", formatLatency(status.finality_latency_ms));
  setText("term", formatInteger(status.term));
  setText("subscriber-count", formatInteger(status.subscriber_count));
  const ageMs = Date.now() - status.finalized_timestamp_ms;
  if (!status.is_caught_up) renderHealth("Syncing", "warning");
  else if (ageMs <= STALLED_SLOT_COUNT * slotDurationMs) renderHealth("Live", "success");
  else renderHealth(`Latest final block is ${formatInteger(Math.round(ageMs / 1000))} s old`, "warning");
}

function renderBlocks(blocks) {
  const formatTime = (block) => new Date(block.timestamp_ms).toISOString().slice(11, 23);
  const toCells = (block) => [formatInteger(block.height), abbreviate(block.hash), block.proposer_seat, formatTime(block)];
  renderRows("blocks", blocks.map(toCells));
}

function describeCandidate(candidate, isElected) {
  const isSeated = candidate.seat !== null;
  let role = isSeated ? "seated" : "standby";
  if (isElected && isSeated !== (candidate.elected_seat !== null)) {
    role = isSeated ? "leaving" : `joining seat ${candidate.elected_seat}`;
  }
  return role + (candidate.is_jailed ? ", jailed" : candidate.is_ready ? "" : ", not ready");
}

function renderValidators(view) {
  const isElected = view.elected_term > view.term;
  const swapCount = view.elected_seats.filter((seat, index) => seat.vote_key !== view.seats[index]?.vote_key).length;
  const remainingSeconds = Math.round(((view.next_rotation_height - view.height) * slotDurationMs) / 1000);
  const election = isElected
    ? `It changes ${swapCount} of ${view.seats.length} seats.`
    : `Its election is at height ${formatInteger(view.next_election_height)}.`;
  const start = `height ${formatInteger(view.next_rotation_height)}, in about ${remainingSeconds} s`;
  setText("rotation", `Term ${view.term + 1} starts at ${start}. ${election}`);
  const getRank = (candidate) => candidate.seat ?? view.seats.length + (candidate.elected_seat ?? view.candidates.length);
  const toCells = (candidate) => [
    candidate.seat ?? "–",
    abbreviate(candidate.owner),
    candidate.bonded_stake,
    describeCandidate(candidate, isElected),
  ];
  renderRows("validators", view.candidates.toSorted((first, second) => getRank(first) - getRank(second)).map(toCells));
}

async function refreshPage() {
  slotDurationMs ??= (await fetchJson("v1/genesis")).parameters.slot_duration_ms;
  const status = await fetchJson("v1/status");
  renderStatus(status);
  if (!status.is_caught_up || status.finalized_hash === shownBlocks[0]?.hash) return;
  const length = Math.min(SHOWN_BLOCK_COUNT, status.finalized_height + 1);
  const heights = Array.from({ length }, (_, index) => status.finalized_height - index);
  const getBlock = (height) => shownBlocks.find((block) => block.height === height) ?? fetchJson(`v1/blocks/${height}`);
  const [validators, ...blocks] = await Promise.all([fetchJson("v1/validators"), ...heights.map(getBlock)]);
  shownBlocks = blocks;
  renderBlocks(blocks);
  renderValidators(validators);
}

async function pollGateway() {
  if (!document.hidden) await refreshPage().catch((error) => renderHealth(`Unavailable: ${error.message}`, "failure"));
  setTimeout(pollGateway, POLL_INTERVAL_MS);
}

pollGateway();
