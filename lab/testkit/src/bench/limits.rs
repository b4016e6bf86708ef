//! Every limit and patience of the benchmark.

use std::time::Duration;

/// The longest run. With [`RATE_MAX`], it keeps a request's number below 2^40.
pub const RUN_SECONDS_MAX: f64 = 86_400.0;

/// The highest rate that a workload may ask for.
pub const RATE_MAX: f64 = 10_000_000.0;

/// Denominations are drawn from 2^0 to 2^19.
pub const DRAWN_DENOMINATIONS: u64 = 20;

/// The long-spent notes that checks and replays choose from. Half are preloaded.
pub const HOT_NOTES: u64 = 16_384;

/// About this many requests of each generator get real notes, which are spent after the run.
pub const SAMPLED_REQUESTS: u64 = 200;

/// About this many requests of a run have their steps traced.
pub const TRACED_REQUESTS: f64 = 10_000.0;

/// How far back the plan looks for a reissue, before it settles for the very first.
pub const SEARCH_REQUESTS_MAX: usize = 1000;

/// Jobs in memory while they are prepared.
pub const JOBS_PREPARED_AT_ONCE: usize = 8192;

/// Jobs in memory before they are due.
pub const JOBS_READ_AHEAD: usize = 32_768;

/// Jobs that are read at one go.
pub const JOBS_READ_AT_ONCE: usize = 256;

/// A generator sleeps at least this long, rather than wake for each job. The delay counts as latency.
pub const SEND_TICK: Duration = Duration::from_millis(1);

/// Jobs without a final answer, at up to 30 KB each. One more is not sent, and counts as lost.
pub const JOBS_OPEN_MAX: usize = 250_000;

/// Calls that are repeated at once after healing.
pub const CALLS_REPEATED_MAX: usize = 1024;

/// Threads that send requests and take in answers. Verifying has threads of its own.
pub const MEMBER_THREADS_MAX: usize = 8;

/// There is one for each this many requests a second, and at least two. Idle ones cost wake-ups.
pub const RATE_PER_MEMBER_THREAD: f64 = 2_500.0;

/// A deposit counts as so many requests there: it makes four calls, and signs and verifies as it goes.
pub const DEPOSIT_WEIGHT: f64 = 10.0;

/// So does a real wallet, which shakes hands and verifies its reads.
pub const WALLET_WEIGHT: f64 = 20.0;

/// A connection to a gateway carries 1,024 calls at once. With one for each this many requests a
/// second, no call waits for a connection unless the mint stalls for five seconds.
pub const RATE_PER_CONNECTION: f64 = 200.0;

/// Each call to the reserve takes a socket, so all together get only half of the open files beyond
/// this many. A reserve that lags would otherwise leave none for the record.
pub const DESCRIPTORS_KEPT: usize = 768;

/// A member asks for this long, and then not again until the faults have been healed.
pub const MEMBER_TIMEOUT: Duration = Duration::from_secs(30);

/// A preloaded request spent this many notes,
pub const NOTES_PER_RECORD: u64 = 5;

/// and asked for this many.
pub const OUTPUTS_PER_RECORD: usize = 8;

/// Notes in a preloaded segment: what an epoch spends at 15,000 requests a second.
pub const SEGMENT_NOTES: usize = 1_500_000;

/// Each takes about 400 MB while it is built.
pub const SEGMENTS_BUILT_AT_ONCE: usize = 16;

/// Answers are checked in batches of at most this many, since each waits for its whole batch,
pub const BATCH_ANSWERS_MAX: usize = 96;

/// and smaller batches are this far apart, since each pays for a pairing with every key.
pub const BATCH_INTERVAL: Duration = Duration::from_millis(10);

/// How often a batch that is not full looks for more.
pub const BATCH_TICK: Duration = Duration::from_millis(2);

/// Checked bulletin signatures that are remembered. When it is full, all are forgotten.
pub const KNOWN_BULLETINS_MAX: usize = 1 << 16;

/// A check waits at most this long for a receipt to follow.
pub const RECEIPT_WAIT: Duration = Duration::from_millis(250);

/// A lost answer is asked for again after this long.
pub const LOST_ANSWER_DELAY: Duration = Duration::from_secs(2);

/// The run fails if more than 1% of requests are sent later than this.
pub const GENERATOR_LAG_P99_MS_MAX: f64 = 100.0;

/// It also fails if real wallets found no socket for more than this fraction of their calls.
pub const FORGONE_MAX: f64 = 0.01;

/// Answers count for this long after the last phase. Then all faults end.
pub const DRAIN_S: f64 = 15.0;

/// After that, the mint has this long to answer again and every guardian to come back, or as long
/// as `rejoin_s` allows if that is more. Members give up once it has been silent for this long.
pub const HEALING_S: f64 = 60.0;

/// How long the guardians get to make their payouts, and to agree with the reserve.
pub const CLOSING_S: f64 = 30.0;

/// How long a federation may take to start. It is there to end a hang, not to judge speed.
pub const STARTUP_S: f64 = 300.0;

/// How long a guardian may take to end after SIGTERM. It is what systemd allows by default.
pub const STOPPING: Duration = Duration::from_secs(90);

/// From the moment that all is ready to the start of the first phase.
pub const LEAD_IN: Duration = Duration::from_secs(1);

/// How often guardians are asked how they are.
pub const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A guardian that does not say within this long counts as silent.
pub const POLL_TIMEOUT: Duration = Duration::from_secs(1);

/// A guardian that was lost this recently may have been hit by another machine's half of a fault.
/// It is far more than the machines' ticks differ by, and less than a change of leader takes.
pub const FAULT_SKEW: Duration = Duration::from_millis(200);

/// How precisely faults are timed.
pub const FAULT_TICK: Duration = Duration::from_millis(5);

/// How often a throttle looks at what its process has used.
pub const THROTTLE_TICK: Duration = Duration::from_millis(2);

/// A throttled process may save up this much CPU time for each core, and at least for one. The
/// kernel's account moves in steps of up to this size.
pub const THROTTLE_BURST_S: f64 = 0.02;

/// The seconds before a restart with which latency during the catch-up is compared,
pub const CALM_BEFORE_REJOIN_S: usize = 10;

/// and those with which its worst second is compared.
pub const SECONDS_BEFORE_WORST: usize = 30;

/// That second is looked for until this long after the guardian has gone live.
pub const WORST_SECOND_WITHIN_S: f64 = 10.0;

/// By how much latency may rise before it counts as a slowdown at all.
pub const SLOWDOWN_GRACE_MS: f64 = 10.0;

/// What a proxy holds in one direction of one connection,
pub const LINK_BYTES_MAX: usize = 32 << 20;

/// in at most this many pieces,
pub const LINK_READS_MAX: usize = 1 << 16;

/// of at most this size.
pub const LINK_READ_BYTES: usize = 256 << 10;

/// Sessions that strangers keep open to each guardian that they flood.
pub const FLOOD_SESSIONS: usize = 2_000;

/// Parts that share those sessions. Each calls from an address of its own.
pub const STRANGERS: u8 = 4;

/// Threads for all strangers on a machine that also plays other parts.
pub const STRANGER_THREADS_SHARED: usize = 4;

/// Descriptors that strangers leave to the other parts of their process.
pub const DESCRIPTORS_SPARED: usize = 2_048;

/// What a stranger's socket holds unsent. Left to itself the kernel would give them gigabytes.
pub const STRANGER_SEND_BUFFER_BYTES: u32 = 32 << 10;

/// A flood's sessions open evenly over this time,
pub const FLOOD_RAMP: Duration = Duration::from_secs(1);

/// and one that is thrown out dials again after this long.
pub const FLOOD_REDIAL: Duration = Duration::from_millis(100);

/// A stranger that asks one question at a time waits this long for a reply.
pub const FLOOD_PATIENCE: Duration = Duration::from_secs(1);

/// Strangers need a past to ask about, so a workload that has them preloads at least this many notes.
pub const FLOOD_PRELOADED_MIN: u64 = 10_000;

/// Preloaded notes whose serials strangers know: gigabytes of pages, so that no cache holds them,
pub const KNOWN_SERIALS_MAX: u64 = 1 << 19;

/// preloaded records whose tags they know,
pub const KNOWN_RECORDS_MAX: u64 = 1 << 16;

/// and of those, one in this many is of a request with the most outputs.
pub const KNOWN_RECORDS_PER_LARGE: u64 = 64;

/// Wrong answers that are described one by one.
pub const EXAMPLES_MAX: u64 = 10;

/// The search for the highest rate ends when the lowest failure is within this factor of it.
pub const SEARCH_PRECISION: f64 = 1.05;

/// How often a long step reports, when there is no terminal to draw a bar on.
pub const LOG_LINE_INTERVAL_S: u64 = 5;

/// How often Ctrl-C tries to remove a folder that is still in use.
pub const REMOVALS_MAX: usize = 10;

/// Keysets that a run may begin with.
pub const PRELOADED_KEYSETS_MAX: usize = 32;

/// How long a rotation announces its keyset. Gateways learn of it in that time, also with f guardians away.
pub const ROTATION_NOTICE_S: u32 = 8;

/// How long the old keyset then serves.
pub const ROTATION_OVERLAP_S: u32 = 10;

/// How often members ask for amendments while a rotation is to come.
pub const ROTATION_POLL_INTERVAL: Duration = Duration::from_millis(500);
