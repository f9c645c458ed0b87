# Full size: overloads, failures at 100,000/s, and 8 cores

## Question

[The previous runs](full-size-delivery.md) had no load above the capacity, no crashed seats, and no failure above 20,000/s. Does the chain keep its goodput and serve small payers at 1,250,000/s?
What do 14 crashed seats, or a failing region, cost at 100,000/s? And do 45 seats with 8 cores carry 500,000/s? One machine cannot offer that load to 45 seats, so this needs the target's 80 machines.
