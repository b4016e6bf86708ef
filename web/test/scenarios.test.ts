// The scenarios of `spec/payment-scenarios.json`, which the command-line wallet runs too.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Code, Problem, verifyProof, type Operation, type Started } from "../core/index.ts";
import { after, STATES, type Event, type State } from "../core/wallet/ownership/state.ts";
import { SILENCE, Simulation, SOUND, type Device, type Network } from "./simulation.ts";

interface Step {
  do: string;
  who: string;
  of: string;
  as: string;
  request: string;
  payment: string;
  deposit: number;
  amount: number;
  fee: number;
  is: number;
  shop?: boolean;
  offline?: boolean;
  submits?: number;
  unanswered?: boolean;
  expect?: string | number;
}

const SPEC: {
  ownership: [State, Event, State][];
  scenarios: { name: string; fee: number; steps: Step[] }[];
} = JSON.parse(readFileSync("../spec/payment-scenarios.json", "utf8"));

test("ownership changes as in the command-line wallet, which can also tell a copy", () => {
  const events = ["refused", "notice_read", "checked"];
  const rows = SPEC.ownership.filter(([from, it]) => STATES.includes(from) && events.includes(it));
  assert.equal(rows.length, STATES.length * events.length);
  for (const [from, event, to] of rows) assert.equal(after(from, event), to, `${from}, ${event}`);
});

for (const { name, fee, steps } of SPEC.scenarios)
  test(name, async (t) => {
    const scenario = new Scenario(new Simulation(t, { noteFee: BigInt(fee) }));
    for (const step of steps)
      assert.equal(await scenario.take(step), step.expect ?? step.is, JSON.stringify(step));
  });

class Scenario {
  readonly #devices = new Map<string, Device>();
  readonly #requests = new Map<string, string>();
  readonly #payments = new Map<string, { payer: Device; request: string; operation: Operation }>();

  constructor(private readonly world: Simulation) {}

  /** Returns the step's outcome, if it has one. */
  async take(step: Step): Promise<unknown> {
    const { world } = this;
    const other = this.#devices.get(step.of)!;
    if (step.do === "rotate") return void world.mint.rotate(BigInt(step.fee));
    if (step.do === "join") this.#devices.set(step.who, await world.member(BigInt(step.deposit)));
    if (step.do === "image") this.#devices.set(step.who, await world.copyOf(other));
    if (step.do === "restore")
      this.#devices.set(step.who, await world.device(await other.wallet.words()));
    const device = this.#devices.get(step.who)!;
    device.network = networkOf(step);
    return world.run(this.#act(device, step)).catch((error: unknown) => {
      if (error instanceof Problem) return error.code;
      throw error;
    });
  }

  async #act(device: Device, step: Step): Promise<unknown> {
    const { wallet } = device;
    const paid = this.#payments.get(step.payment);
    const token =
      paid &&
      ((await paid.payer.purse()).operations[paid.operation.number]!.token ??
        paid.operation.token!);
    switch (step.do) {
      case "join":
      case "image":
        return undefined;
      case "restore":
      case "resume":
        return wallet.resume();
      case "request": {
        const deliverTo = step.shop ? "https://shop/pay" : undefined;
        this.#requests.set(step.as, wallet.request({ amount: BigInt(step.amount), deliverTo }));
        return undefined;
      }
      case "pay": {
        const request = this.#requests.get(step.request)!;
        const operation = await wallet.pay(request);
        this.#payments.set(step.as, { payer: device, request, operation });
        return outcomeOf(operation);
      }
      case "receive":
        return wallet
          .receive(token!)
          .catch((error) =>
            error.code === Code.lockedToEarlierAddress
              ? wallet.recover(token!)
              : Promise.reject(error),
          )
          .then(outcomeOf);
      case "deliver":
        return (await wallet.takeDelivery({ request: paid!.request, token })).answer.status;
      case "take_back": {
        const { status, proof } = await wallet.takeBack(paid!.operation);
        if (proof && verifyProof(wallet.mint, proof)) return "proved";
        return status === "takenBack" ? "returned" : status;
      }
      case "balance":
        return Number(await device.spendable());
      default:
        return assert.fail(`no step is called ${step.do}`);
    }
  }
}

function outcomeOf({ status, progress, problem }: Started): string | number {
  return status === "unknown" ? status : (problem?.code ?? progress);
}

function networkOf({ offline, submits = Infinity, unanswered }: Step): Network {
  const sent = new Set<string>();
  return async (call) => {
    if (offline || call.url.startsWith("shop")) return SILENCE;
    if (!call.url.endsWith("/submit")) return SOUND(call);
    const place = [...sent.add(String(call.body))].indexOf(String(call.body)) + 1;
    if (place > submits) return SILENCE;
    const answer = call.deliver();
    return unanswered && place === submits ? SILENCE : answer;
  };
}
