//! How many wallets the budgets let in, in simulated time.

use std::{
    collections::VecDeque,
    future::ready,
    net::Ipv4Addr,
    task::{Context, Waker},
};

use commonware_runtime::{Clock, Runner, Supervisor, deterministic};
use futures::{FutureExt, poll};
use harbormint_client::Issued;
use harbormint_crypto::{bls::EncodedPoint, ed25519::Signature};
use harbormint_protocol::{limits::PAGE_NOTICES, *};
use tokio::sync::oneshot;

use super::*;

const STEP: Duration = Duration::from_millis(50);
const SECONDS: u32 = 20;
/// The guardians are on another continent.
const STEPS_TO_ANSWER: usize = 4;

/// What a wallet asks.
#[derive(Clone, Copy)]
enum Question {
    /// A page with all but one of its notices, when so many pages come after it.
    Page { age: usize },
    /// About one note.
    Check { is_spent: bool },
}

const NEWEST_PAGE: Question = Question::Page { age: 0 };
const UNSPENT: Question = Question::Check { is_spent: false };
const SPENT: Question = Question::Check { is_spent: true };

impl Question {
    fn answer(self) -> Attested {
        let (nonce, position) = (Nonce([0; 32]), Position(1));
        let statement = match self {
            Self::Page { age } => {
                let notice = RestoreNotice { id: NoticeId([0; 16]), mac: NoticeMac([0; 8]) };
                let reading = Reading { nonce, position, items: vec![notice; PAGE_NOTICES - 1] };
                let count = ((age + 1) * PAGE_NOTICES - 1) as u64;
                Statement::Listed(Listing { page: NoticePage(0), count, reading })
            }
            Self::Check { is_spent } => {
                let items = vec![(Serial([0; 32]), is_spent)];
                Statement::Checked(Reading { nonce, position, items })
            }
        };
        let mark = LedgerHead { position, head: Digest([0; 32]) };
        let (header, signature) = (Header { guardian: GuardianId(0), mark }, Signature([0; 64]));
        Attested { statement, attestation: Attestation { header, path: Vec::new(), signature } }
    }

    async fn ask(self, payer: Payer, answered: oneshot::Receiver<()>) -> Result<Readings, Error> {
        let read = answered.map(|_| Ok(Readings(vec![self.answer()])));
        match self {
            Self::Page { .. } => payer.short_read(price::LIST, read).await,
            Self::Check { .. } => payer.look_up(1, read).await,
        }
    }
}

/// A request with as many notes as one of retail shape.
fn retail() -> Request {
    let output = Output { denomination: Denomination::LARGEST, blinded: EncodedPoint([0; 96]) };
    let (tag, keyset) = (Tag([0; 32]), KeysetId([0; 8]));
    let terms = Terms { tag, keyset, outputs: vec![output; 13], payout: None };
    Request { inputs: Inputs::Notes(Vec::new()), terms, witnesses: Vec::new() }
}

/// How many wallets a second have all their `questions` let in at once, if `per_second` come from
/// addresses of their own. If they `pay`, each of those then has a request accepted.
fn served(screen_cores: usize, per_second: u32, questions: &[Question], pay: bool) -> u32 {
    let timers = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let _timers = timers.enter();
    deterministic::Runner::default().start(async |context| {
        let budgets = Budgets::start(context.child("all"), screen_cores.try_into().unwrap());
        let (request, rewarded) = (retail(), Rewarded::default());
        let (mut wallets, mut under_way, mut served) = (1.., VecDeque::new(), 0);
        let steps_per_second = (1_000 / STEP.as_millis()) as u32;
        for _ in 0..SECONDS * steps_per_second {
            let mut step = Vec::new();
            for wallet in wallets.by_ref().take(per_second.div_ceil(steps_per_second) as usize) {
                let address = SocketAddr::from((Ipv4Addr::from(wallet), 1));
                let payer = budgets.payer(address, &budgets.requests.allowance(address.ip()));
                let is_let_in = |question: &Question| {
                    let (answer, answered) = oneshot::channel();
                    let mut call = Box::pin(question.ask(payer.clone(), answered));
                    assert!(call.poll_unpin(&mut Context::from_waker(Waker::noop())).is_pending());
                    let is_let_in = budgets.questions.iter().all(|(it, _)| it.waiting() == 0);
                    step.extend(is_let_in.then_some((answer, call)));
                    is_let_in
                };
                if !questions.iter().all(is_let_in) {
                    continue;
                }
                served += 1;
                if pay {
                    let (id, position) = (RequestId([0; 32]), Position(wallet.into()));
                    let receipt = Receipt::new(Acceptance { id, position, payout: None }, vec![]);
                    let answer = ready(Ok(Answer::Issued(Issued { receipt, signatures: vec![] })));
                    let submit = payer.submit(&request, 7, &rewarded, None, answer);
                    assert!(poll!(pin!(submit)).is_ready());
                }
            }
            under_way.push_back(step);
            context.sleep(STEP).await;
            if under_way.len() == STEPS_TO_ANSWER {
                for (answer, call) in under_way.pop_front().unwrap() {
                    drop(answer);
                    assert!(matches!(call.now_or_never(), Some(Ok(_))));
                }
            }
        }
        served / SECONDS
    })
}

#[test]
fn a_gateway_of_32_cores_lets_in_a_quarter_of_the_peaks_wallets() {
    assert_eq!(served(16, 3_760, &[NEWEST_PAGE], false), 3_760);
}

#[test]
fn wallets_that_pay_earn_their_questions_whatever_their_rate() {
    assert_eq!(served(4, 20_000, &[NEWEST_PAGE, UNSPENT, SPENT], true), 20_000);
}

#[test]
fn reads_that_take_the_disk_get_no_more_of_it_than_the_budget() {
    let budget = REQUESTS_BUDGET.per_second + REQUESTS_BUDGET.burst / SECONDS;
    let old_page = Question::Page { age: price::NOTICE_PAGES_KEPT };
    for (question, pages) in [(SPENT, 1), (old_page, 4)] {
        let taken = price::PAGE * pages * served(1, 5_000, &[question], false);
        assert!(budget / 2 < taken && taken <= budget, "{taken:?} a second");
    }
}

#[test]
fn two_cheats_among_five_answers_can_neither_raise_nor_lower_the_cost() {
    for (truth, lie) in [(UNSPENT, SPENT), (SPENT, UNSPENT)] {
        let cost = |answers: &[Question]| {
            reads::cost(&Readings(answers.iter().map(|it| it.answer()).collect()))
        };
        assert_eq!(cost(&[lie, truth, lie, truth, truth]), cost(&[truth]));
        assert_ne!(cost(&[lie]), cost(&[truth]));
    }
}
