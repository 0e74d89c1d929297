-- The market of games/market, with its three indexes. Each task is one request, under READ COMMITTED.

create table trader (id int primary key, gold bigint not null, goods bigint not null);
create table listing (
    id bigint generated always as identity (cache 100) primary key,
    kind int not null,
    price bigint not null,
    seller int not null,
    ends_ms bigint not null
);

create function now_ms() returns bigint language sql return extract(epoch from now()) * 1000;

insert into trader select id, 1000000000, 1000000 from generate_series(0, 999) id;
insert into listing (kind, price, seller, ends_ms)
select least(200, floor(201 ^ random())), 1 + floor(random() * 10000), n % 1000, now_ms() + 86400000 - :listings + n
from generate_series(1, :listings) n;

create index on listing (kind, price, id);
create index on listing (seller, ends_ms, id);
create index on listing (ends_ms, id);

create procedure sell(me int, wanted int, cost bigint) language sql as $$
    update trader set goods = goods - 1 where id = me;
    insert into listing (kind, price, seller, ends_ms) values (wanted, cost, me, now_ms() + 86400000);
$$;

-- Traders are locked in the order of their ids, so there is no deadlock.
create procedure buy(me int, lot bigint, cost bigint) language plpgsql as $$
declare
    payee int;
begin
    delete from listing where id = lot and price = cost and ends_ms > now_ms() returning seller into payee;
    if found then
        if payee < me then update trader set gold = gold + cost where id = payee; end if;
        update trader set gold = gold - cost, goods = goods + 1 where id = me;
        if payee >= me then update trader set gold = gold + cost where id = payee; end if;
    end if;
end $$;

create procedure withdraw(lot bigint) language sql as $$
    with gone as (delete from listing where id = lot returning seller)
    update trader set goods = goods + 1 from gone where id = gone.seller;
$$;

vacuum analyze;
checkpoint;
